-- The Larkmoor rule in PostgreSQL. Principals, folders and documents are numbers.
create extension vector;
create extension pg_prewarm;

-- Counts each store's writes, so that answers can be checked at their snapshots.
create table revisions (store text primary key, revision bigint not null) with (fillfactor = 10);
insert into revisions values ('permissions', 0), ('versions', 0);

create table members (member int, grp int, primary key (member, grp));
create table users (id int primary key, level int not null);

-- The all_ columns fold in every folder above, so that a search reads one row for a chain.
create table folders (
  id int primary key, parent int,
  viewer int[] not null default '{}', blocked int[] not null default '{}', level int not null default 0,
  all_viewer int[] not null default '{}', all_blocked int[] not null default '{}', all_level int not null default 0
) with (fillfactor = 80);
create index on folders (parent);
create index on folders using gin (all_viewer) with (fastupdate = off);
insert into folders (id) values (0);

create table docs (
  id int primary key, parent int not null default 0,
  viewer int[] not null default '{}', blocked int[] not null default '{}', level int not null default 0,
  version bigint not null default 0, retracted bool not null default true, expires timestamptz not null default 'infinity',
  title text, line text, year text
) with (fillfactor = 80);
create index on docs using gin (viewer) with (fastupdate = off);

-- Rules stay out of this table, so that changing one rewrites no chunk. Inserts into an HNSW graph
-- can't keep up with the churn, so a rewritten chunk is fresh: outside the graph, and searched exactly.
create table chunks (
  doc int, pos int, folder int not null, v vector(64) storage plain not null, body text not null,
  fresh bool not null default false, primary key (doc, pos)
);
create index on chunks (fresh) where fresh;

create function inherit(touched int[]) returns void language sql as $$
  with recursive below (id) as (
    select unnest(touched) union select f.id from folders f join below b on f.parent = b.id
  ), chain (id, parent, viewer, blocked, level) as (
    select f.id, f.parent, f.viewer, f.blocked, f.level from folders f join below using (id)
    union all
    select c.id, f.parent, c.viewer || f.viewer, c.blocked || f.blocked, greatest(c.level, f.level) from chain c join folders f on f.id = c.parent
  )
  update folders f set all_viewer = c.viewer, all_blocked = c.blocked, all_level = c.level
  from chain c where c.id = f.id and c.parent is null
$$;

create function principals() returns int[] language sql stable as $$ select current_setting('asker.principals')::int[] $$;
create function clearance() returns int language sql stable as $$ select current_setting('asker.level')::int $$;

-- The rule. Every result is joined with docs, so none escapes it.
alter table docs enable row level security;
create policy visible on docs for select using (
  not retracted and expires > now() and level <= (select clearance()) and not blocked && (select principals())
  and exists (
    select from folders f
    where f.id = docs.parent and f.all_level <= (select clearance()) and not f.all_blocked && (select principals())
      and (f.all_viewer && (select principals()) or docs.viewer && (select principals()))
    offset 0
  )
);

-- Row-level security would keep this from using its index.
create function granted_docs(p int[]) returns int[] language plpgsql stable security definer as $$
begin return array(select id from docs where viewer && p); end $$;

create function become(asker int) returns int[] language plpgsql stable as $$
declare p int[];
begin
  with recursive up (id) as (
    select asker union select m.grp from up, lateral (select grp from members where member = up.id offset 0) m
  ) select array_agg(id) into p from up;
  perform set_config('asker.principals', p::text, true),
    set_config('asker.level', coalesce((select level from users where id = asker), 0)::text, true);
  return p;
end $$;

create type hit as (doc int, version bigint, pos int, score float8, body text, title text, line text, year text);

-- An exact search of the folders and documents granted to the asker.
create function scan(p int[], q vector, k int) returns hit[] language plpgsql stable as $$
declare
  l int := clearance();
  in_folders int[] := array(select id from folders where all_viewer && p and all_level <= l and not all_blocked && p);
  in_docs int[] := granted_docs(p);
  hits hit[]; depth int;
begin
  -- Nearly all of these chunks pass the policy, so a short sort nearly always does.
  foreach depth in array array[4 * k, null] loop
    hits := array(
      select (doc, version, pos, -distance, body, title, line, year)::hit from (
        select doc, pos, distance from (
          select doc, pos, (v <#> q) + 0 as distance from chunks where folder = any (in_folders)
          union all
          select doc, pos, (v <#> q) + 0 from chunks where doc = any (in_docs) and folder not in (select unnest(in_folders))
        ) granted order by distance limit depth
      ) c,
        lateral (select version, title, line, year from docs where id = c.doc offset 0) d,
        lateral (select body from chunks where doc = c.doc and pos = c.pos offset 0) t
      order by distance limit k);
    exit when cardinality(hits) = k;
  end loop;
  return hits;
end $$;

-- With ef = 0, or if the graph yields too few, an exact search. Otherwise an iterative HNSW scan
-- and an exact search of what is fresh. Being stable, it reads one snapshot.
create function search(asker int, q vector, k int, ef int) returns hit[] language plpgsql stable as $$
declare
  p int[] := become(asker);
  hits hit[]; bar float8;
begin
  if ef > 0 then
    perform set_config('hnsw.ef_search', ef::text, true);
    hits := array(
      select (doc, version, pos, -distance, body, title, line, year)::hit
      from (select doc, pos, body, v <#> q as distance from chunks where not fresh order by distance offset 0) c,
        lateral (select version, title, line, year from docs where id = c.doc offset 0) d
      limit 2 * k);
    if cardinality(hits) >= k then
      bar := (select h.score from unnest(hits) h order by h.score desc offset k - 1 limit 1);
      hits := hits || array(
        select (doc, version, pos, -distance, body, title, line, year)::hit
        from (select doc, pos, body, v <#> q as distance from chunks where fresh and v <#> q < -bar offset 0) c,
          lateral (select version, title, line, year from docs where id = c.doc offset 0) d);
      return array(select h from unnest(hits) h order by h.score desc limit k);
    end if;
  end if;
  return scan(p, q, k);
end $$;

create function fetch_document(asker int, wanted int) returns hit[] language plpgsql stable as $$
begin
  perform become(asker);
  return array(select (doc, version, pos, 0, body, title, line, year)::hit from docs join chunks on doc = id where id = wanted order by pos);
end $$;

create role searcher login;
grant select on all tables in schema public to searcher;
alter role searcher set plan_cache_mode = force_generic_plan;
alter role searcher set enable_seqscan = off;
alter role searcher set hnsw.iterative_scan = relaxed_order;
alter role searcher set hnsw.scan_mem_multiplier = 4;
