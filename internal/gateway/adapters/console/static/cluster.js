// Shows the cluster: what is wrong, the load, and every node.

import { call } from "./api.js";
import { byId, count, duration, el, fill, plural, titled, utc } from "./dom.js";
import { drawChart, recent, record } from "./latency.js";
import { live } from "./live.js";

const compact = new Intl.NumberFormat("en", { notation: "compact", maximumFractionDigits: 1 });

const mostRemembered = 20;

/** When each trouble was last seen, and whether the cluster has been well since, the latest last. @type {Map<string, {time: number, ended: boolean}>} */
const troubles = new Map();

/** It polls behind the other views too, so that the chart has their searches. */
export function startCluster() {
  const cluster = live((notice) => {
    fill("cluster-error", notice);
    fill("health");
    byId("cluster").classList.add("stale");
    byId("tab-cluster").className = "warn";
    for (const row of document.querySelectorAll("#cluster .node")) {
      row.replaceWith(nodeRow({ name: row.querySelector(".id")?.textContent ?? "", role: "", address: "", state: "unknown" }, ""));
    }
    if (byId("figures").hasChildNodes() && !document.hidden) remember([notice.textContent ?? ""]);
  }, () => 1000);
  cluster.ask(async () => {
    const status = await call("ClusterService/Status", {});
    return () => {
      record(status);
      show(status);
      remember(status.problems ?? []);
      fill("cluster-error");
      byId("cluster").classList.remove("stale");
    };
  });
  addEventListener("hashchange", drawChart);
}

/**
 * Lists the troubles that have passed, so that a short one leaves a trace. A trouble's wording changes, and one can
 * hide another, so only a poll without any shows that it has.
 * @param {string[]} current
 */
function remember(current) {
  for (const trouble of current) {
    troubles.delete(trouble);
    troubles.set(trouble, { time: Date.now(), ended: false });
  }
  for (const trouble of [...troubles.keys()].slice(0, -mostRemembered)) troubles.delete(trouble);
  for (const seen of troubles.values()) seen.ended ||= current.length === 0;
  const passed = [...troubles].filter(([, { ended }]) => ended).reverse();
  fill("earlier", passed.length > 0 && el("section.card", el("h2", "Earlier, while this page was open"),
    el("ul", ...passed.map(([trouble, { time }]) => el("li", el("span.faint", utc(time)), " ", trouble)))));
}

/** @param {ClusterStatus} status */
function show(status) {
  const { nodes, problems = [], warnings = [] } = status;
  const ofRole = (/** @type {string} */ role) => nodes.filter((node) => node.role === role);
  const ready = nodes.filter((node) => node.state === "ready").length;
  const list = (/** @type {string[]} */ lines) => el("ul", ...lines.map((line) => el("li", line)));
  byId("tab-cluster").className = problems.length > 0 ? "bad" : warnings.length > 0 ? "warn" : "good";
  fill("health",
    problems.length === 0 && el("p.notice.good", el("b", `All ${nodes.length} nodes are up and caught up.`)),
    problems.length > 0 && el("div.notice.bad", el("b", `${ready} of ${nodes.length} nodes are ready.`), list(problems)),
    warnings.length > 0 && el("div.notice.warn", list(warnings)));
  showFigures(status, ofRole("gateway"), ofRole("index"));
  drawChart();
  fill("roles",
    roleCard("Permission store", ofRole("permissions"), (node) => `revision ${count(node.permissionRevision)}`),
    roleCard("Version store", ofRole("versions"), (node) => `revision ${count(node.versionRevision)}`),
    roleCard("Gateways", ofRole("gateway"), (node) => (node.state === "ready" ? `clock within ${duration(node.clockUncertaintySeconds ?? 0)}` : "")));
  showShards(status, ofRole("index"));
}

/**
 * @param {NodeStatus[]} nodes
 * @param {(node: NodeStatus) => string | number | undefined} measure
 */
const highest = (nodes, measure) => Math.max(0, ...nodes.map((node) => Number(measure(node) ?? 0)));

/**
 * How many revisions of the two stores an index node has yet to take in.
 * @param {ClusterStatus} status
 * @param {NodeStatus} node
 */
function behind(status, node) {
  const gap = (/** @type {"permissionRevision" | "versionRevision"} */ store) => Math.max(0, Number(status[store] ?? 0) - Number(node[store] ?? 0));
  return gap("permissionRevision") + gap("versionRevision");
}

/**
 * @param {ClusterStatus} status
 * @param {NodeStatus[]} gateways
 * @param {NodeStatus[]} index
 */
function showFigures(status, gateways, index) {
  const { rate, refused, p50, p99, seconds } = recent();
  const figure = (/** @type {string[]} */ ...[label, value, note]) => el("div.card", el("span", label), el("b", value), el("small", note));
  const orDash = (/** @type {number | undefined} */ time) => (time === undefined ? "–" : duration(time));
  const [answering, serving] = [index.filter((node) => node.state !== "down"), gateways.filter((node) => node.state === "ready")];
  const stalled = highest(index, (node) => node.lagSeconds);
  const span = `last ${Math.round(seconds)} s`;
  fill("figures",
    figure("Searches a second", rate < 10 ? rate.toFixed(1) : count(Math.round(rate)), `${count(refused)} refused, ${span}`),
    figure("Median latency", orDash(p50), span),
    figure("p99 latency", orDash(p99), span),
    figure("Clock uncertainty", orDash(serving.length > 0 ? highest(serving, (node) => node.clockUncertaintySeconds) : undefined), "refused above 500 ms"),
    figure("Worst shard lag", plural(highest(answering, (node) => behind(status, node)), "revision"),
      answering.length < index.length ? `${plural(index.length - answering.length, "replica")} unknown` : stalled > 0 ? `stalled for ${duration(stalled)}` : "no replica is stalled"));
}

/**
 * A node's state is in its words as well as its colour.
 * @param {NodeStatus} node
 * @param {string} detail
 */
function nodeRow(node, detail) {
  const tone = { ready: "good", down: "bad" }[node.state] ?? "warn";
  const words = [node.state !== "ready" && node.state, node.state !== "down" && detail].filter(Boolean).join(" · ");
  const memory = node.residentBytes && `${count(Math.round(Number(node.residentBytes) / 2 ** 20))} MiB resident`;
  return titled([node.address, memory, node.problem].filter(Boolean).join("\n"),
    el(`li.node.${tone}`, el("span.id", node.name), node.leader && el("span.tag.leader", "leader"), el("span.detail", words)));
}

/**
 * @param {string} title
 * @param {NodeStatus[]} nodes
 * @param {(node: NodeStatus) => string} detail
 */
function roleCard(title, nodes, detail) {
  return el("section.card", el("h2", title), el("ul", ...nodes.map((node) => nodeRow(node, detail(node)))));
}

/**
 * @param {ClusterStatus} status
 * @param {NodeStatus[]} index
 */
function showShards(status, index) {
  const shards = [...new Set(index.map((node) => node.shard ?? 0))].map((number) => {
    const replicas = index.filter((node) => (node.shard ?? 0) === number);
    const known = replicas.some((node) => node.state !== "down");
    return { number, replicas, known, chunks: highest(replicas, (node) => node.chunks), documents: highest(replicas, (node) => node.documents) };
  });
  const total = (/** @type {"chunks" | "documents"} */ what) => shards.reduce((sum, shard) => sum + shard[what], 0);
  const lag = (/** @type {NodeStatus} */ node) =>
    [behind(status, node) > 0 && `lag ${count(behind(status, node))}`, node.lagSeconds && duration(node.lagSeconds)].filter(Boolean).join(" · ") || "current";
  fill("shards",
    el("div.bar", el("h2", "Index"),
      el("span.faint", `${plural(shards.length, "shard")} · ${shards.every((shard) => shard.known) ? "" : "over "}${plural(total("documents"), "document")} · ${plural(total("chunks"), "chunk")}`)),
    el("div.grid", ...shards.map(({ number, replicas, known, chunks }) => el("div.shard",
      el("div.bar", el("h3", `Shard ${number}`), el("span.faint", known ? `${compact.format(chunks)} chunks` : "size unknown")),
      el("ul", ...replicas.map((node) => nodeRow(node, lag(node))))))));
}
