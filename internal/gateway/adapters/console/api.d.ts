// The parts of proto/picket/v1 that the console uses, as JSON spells them:
// a zero or empty field is absent, and a 64-bit number is a string.

type Relationship = { object: string; relation: string; subject: string; until?: string };
type Caller = { caller: string; scopes: string[]; user?: string; confinement?: { prefixes?: string[]; folders?: string[] } };
type Match = { start?: number; end: number };
type Result = {
  documentId: string; version: string; chunk?: number; score?: number;
  text?: string; title?: string; metadata?: Record<string, string>; snapshot: string;
  matches?: Match[]; titleMatches?: Match[]; metadataLists?: Record<string, string[]>; chunkMetadata?: Record<string, string>;
};
type Condition = { eq?: string; oneOf?: string[]; gte?: string; lte?: string; not?: Condition };
type Query = {
  user: string; text: string; limit: number; where: Record<string, Condition>; within?: { folders: string[] };
  sort: string; count: boolean; facets: string[]; preferRecent?: { key: string }; minSimilarity?: number;
};
type Correction = { typed: string; words: string[] };
type Facet = { key: string; values?: { value?: string; count: number }[]; partial?: boolean; leftOut?: boolean };
type Found = {
  results?: Result[]; snapshot: string; partial?: boolean; interpreted?: string; nextPageToken?: string;
  total?: number; totalIsLowerBound?: boolean; facets?: Facet[]; corrections?: Correction[];
};
type Whole = { document: { id: string; title?: string; chunks?: { text?: string }[] }; version: string; titleWithheld?: boolean; metadataWithheld?: boolean };
type Paged = { nextPageToken?: string };
type Listing = Paged & { total?: string; snapshot: string };
type Showing = {
  time: string; user?: string; documentId: string; version?: string; chunks?: number[];
  call: string; caller: string; application?: string; responseId: string; snapshot?: string;
};
type TrailProblem = { gateway?: string; message: string };
type RecordedChange = {
  time: string; author?: string; action: string; object: string; subject?: string; version?: string; detail?: string; sources?: string[]; source?: string;
};
type LegalHold = { documentId: string; reason: string; author: string; time: string };
type SynonymRule = { words: string[]; finds?: string[] };
type LostTime = { store: string; from: string; to: string };
type Preview = Listing & {
  peopleGaining?: string; documentsGained?: string; peopleLosing?: string; documentsLost?: string;
  places?: {
    place: string; documents?: string; peopleGaining?: number; peopleLosing?: number; gaining?: string[]; losing?: string[]; walled?: boolean; level?: number;
  }[];
};
type Write = { changes: ({ add: Relationship } | { remove: Relationship })[]; keepWalls: boolean; checkEffect?: boolean; requestId?: string };
type Saved = {
  token: string; changed: boolean[]; held?: object[]; stillAllowed?: Relationship[]; removedUntil?: string; removedWallsOnly?: boolean; until?: string;
};
type Login = { clientId: string; authUrl: string; tokenUrl: string };
type Decoded = { permissionRevision?: string; versionRevision?: string; time?: string };
type AccessPath = { principals: string[]; objects: string[]; until?: string };
type Denial = { kind: string; message: string; path?: AccessPath };
type Explanation = {
  allowed?: boolean; grants?: AccessPath[]; denials?: Denial[]; chain: string[]; groups?: string[];
  userLevel?: number; requiredLevel?: number; version?: string; chunks?: number; retractedChunks?: number[];
  expiresAt?: string; snapshot: string;
};
type NodeStatus = {
  name: string; role: string; address: string; state: string; problem?: string;
  permissionRevision?: string; versionRevision?: string; residentBytes?: string; leader?: boolean;
  shard?: number; documents?: string; chunks?: string; lagSeconds?: number;
  clockUncertaintySeconds?: number; searchBuckets?: string[]; readsRefused?: string;
};
type ClusterStatus = {
  time: string; nodes: NodeStatus[]; problems?: string[]; warnings?: string[];
  permissionRevision?: string; versionRevision?: string; bucketSeconds: number[];
};
type Suspicion = { taker: string; reason?: string; traces?: { hash: string; files?: number }[]; name?: string; folder?: string; chunks?: number[] };
type HeldItem = {
  object: string; suspicion: Suspicion; keptOut?: string[]; limits?: string[]; level?: number; withheld?: boolean; expiresAt?: string;
  retracted?: boolean; textHeldBack?: boolean; waits?: boolean; moreTraces?: number; state: string; passedTo?: string[];
  contents?: { documents?: string[]; count?: number };
};
type Question = { name: string; giver: string; opened?: string; held: HeldItem[]; state: string };
type Shown = { name: string; holder?: string; expectedState: string };
type Answer = Shown & { verdict: "VERDICT_KEEP" | "VERDICT_RELEASE"; stock?: boolean };

// Each procedure's request and response.
type Procedures = {
  "CredentialService/WhoAmI": [{}, Caller];
  "SearchService/Search": [Query & { pageToken: string; atLeast: string[]; waitForIndex: boolean }, Found];
  "SearchService/GetDocument": [{ user: string; documentId: string }, Whole];
  "PermissionService/CheckNames": [{ names: string[] }, { unknown?: { name: string; similar?: string }[] }];
  "AccessService/WhoCan": [{ documentId: string } | { pageToken: string }, Listing & { users?: string[] }];
  "AccessService/CanSee": [{ user: string } | { pageToken: string }, Listing & { documents?: { documentId: string; version: string; chunks?: number }[] }];
  "AccessService/Preview": [{ write: Write } | { pageToken: string }, Preview];
  "AuditService/WhoSaw": [
    { user: string; documentId: string; from?: string; limit: number; pageToken: string },
    Paged & { showings?: Showing[]; problems?: TrailProblem[]; uncertain?: TrailProblem[] },
  ];
  "AuditService/ListChanges": [{ name: string; from?: string; pageToken: string }, Paged & { changes?: RecordedChange[]; snapshot?: string; keptSince?: string; lost?: LostTime[] }];
  "RetentionService/ListKept": [{ documentId?: string }, { holds?: LegalHold[]; versions?: string[] }];
  "RetentionService/ReadKept": [{ documentId: string; version: string }, Whole];
  "RetentionService/Hold": [{ documentId: string; reason: string }, { partlyErased?: boolean }];
  "SynonymService/ListSynonyms": [{}, { rules?: SynonymRule[] }];
  "SynonymService/WriteSynonyms": [{ add?: SynonymRule[]; remove?: string[] }, { added?: SynonymRule[]; removed?: SynonymRule[] }];
  "TokenService/DecodeToken": [{ token: string }, Decoded];
  "AuditService/Explain": [{ user: string; documentId: string; snapshot: string }, Explanation];
  "PermissionService/WritePermissions": [Write, Saved];
  "ReviewService/ListQuestions": [{}, { questions?: Question[] }];
  "ReviewService/QuoteTraces": [{ documentId: string; traces: string[] }, { quotes?: { trace: string; text: string }[] }];
  "ReviewService/AnswerQuestion": [Answer, { answered?: Question[] }];
  "ClusterService/Status": [{}, ClusterStatus];
};
