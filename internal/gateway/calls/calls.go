// Package calls has one row for each call that a gateway serves. Every check that depends on the call reads that row.
package calls

import (
	api "larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/gateway/credential"
)

// A Call says what a gateway does for a procedure, besides running it.
type Call struct {
	// Scopes lists those that may call it, besides admin.
	Scopes []string
	Lane   Lane
	Traits Traits
}

// A Lane is where a call is admitted. Lanes share nothing, so a flood in one holds up no other.
type Lane uint8

// The lanes.
const (
	Reports Lane = iota
	Reads
	Puts
	Changes
	Queries
	Control
	Watches
)

// Traits is a set of the following.
type Traits uint16

const (
	// ForUser reads as the request's user. It takes a fence of its own, after which its credential is confirmed.
	ForUser Traits = 1 << iota
	// GivesText is repeated if the gateway learns meanwhile that a node was replaced.
	GivesText
	// Recorded has its response in the audit trail before it is sent.
	Recorded
	// Restricts can close access, so it doesn't wait for a secret that the gateway has missed.
	Restricts
	// Seals stores content, so it needs the cluster's present secret.
	Seals
	// Diagnoses works without the secrets, so that the console can show what is wrong.
	Diagnoses
	// WritesPermissions has its stamp taken early, and its token witnessed by the trail.
	WritesPermissions
	// WritesVersions is the same for the other store.
	WritesVersions
	// NoIDToken takes only tokens that were issued for Picket, and not those of an application's own sign-in.
	NoIDToken
	// Describes tells a loader what the stores hold, which a standby and a fenced cluster refuse to.
	Describes
)

var (
	admin       []string
	anyone      = credential.Scopes()
	search      = []string{credential.Search}
	permissions = []string{credential.Permissions}
	documents   = []string{credential.Documents}
	audit       = []string{credential.Audit}
	kept        = []string{credential.Kept}
	watch       = []string{credential.Watch}

	permissionsOrAudit     = []string{credential.Permissions, credential.Audit}
	documentsOrAudit       = []string{credential.Documents, credential.Audit}
	documentsOrPermissions = []string{credential.Documents, credential.Permissions}
	loadersOrAudit         = []string{credential.Documents, credential.Permissions, credential.Audit}
	auditOrKept            = []string{credential.Audit, credential.Kept}

	documentsPermissionsOrAudit = []string{credential.Documents, credential.Permissions, credential.Audit}
)

var table = map[string]Call{
	api.SearchServiceSearchProcedure:      {search, Reads, ForUser | GivesText | Recorded},
	api.SearchServiceGetDocumentProcedure: {search, Reads, ForUser | GivesText | Recorded},
	api.SearchServiceCheckProcedure:       {search, Reads, ForUser | Recorded},

	api.PermissionServiceWritePermissionsProcedure: {permissions, Changes, WritesPermissions | Restricts},
	api.PermissionServiceCheckNamesProcedure:       {permissionsOrAudit, Reports, Restricts},

	api.DocumentServicePutDocumentsProcedure:     {documents, Puts, WritesVersions | Seals},
	api.DocumentServicePatchDocumentsProcedure:   {documents, Puts, WritesVersions | Seals},
	api.DocumentServiceRetractDocumentsProcedure: {documents, Changes, WritesVersions | Restricts},
	api.DocumentServiceSetExpiryProcedure:        {documents, Changes, WritesVersions | Restricts},

	api.ExportServiceListPermissionsProcedure: {permissionsOrAudit, Reports, 0},
	api.ExportServiceListDocumentsProcedure:   {documentsOrAudit, Reports, 0},
	api.ExportServiceFetchDocumentsProcedure:  {admin, Reports, GivesText | Recorded},

	api.LoadServiceListRootsProcedure:         {documents, Reports, Describes},
	api.LoadServiceSaveRootsProcedure:         {documents, Reports, 0},
	api.LoadServiceDescribeDocumentsProcedure: {documents, Reports, Describes},
	api.LoadServiceDescribeAccessProcedure:    {documentsPermissionsOrAudit, Reports, Describes},
	api.LoadServiceWithdrawFilesProcedure:     {documents, Puts, Restricts},
	api.LoadServiceAwaitIndexProcedure:        {documentsOrPermissions, Queries, 0},

	api.ReviewServiceAskProcedure:            {documents, Puts, Restricts},
	api.ReviewServiceListQuestionsProcedure:  {loadersOrAudit, Reports, Describes},
	api.ReviewServiceListAnswersProcedure:    {loadersOrAudit, Reports, Describes},
	api.ReviewServiceQuoteTracesProcedure:    {admin, Reports, GivesText | Recorded},
	api.ReviewServiceAnswerQuestionProcedure: {permissions, Reports, 0},

	api.AuditServiceExplainProcedure:     {audit, Reports, 0},
	api.AuditServiceWhoSawProcedure:      {audit, Reports, 0},
	api.AuditServiceListChangesProcedure: {audit, Reports, 0},
	api.AccessServiceWhoCanProcedure:     {audit, Reports, 0},
	api.AccessServiceCanSeeProcedure:     {audit, Reports, 0},
	api.AccessServicePreviewProcedure:    {audit, Reports, 0},

	api.AuditServiceListChangesAcrossUpgradeProcedure: {permissionsOrAudit, Reports, 0},

	api.WatchServiceWatchProcedure: {watch, Watches, 0},

	api.RetentionServiceHoldProcedure:        {documents, Reports, Seals},
	api.RetentionServiceReleaseHoldProcedure: {admin, Reports, 0},
	api.RetentionServiceListKeptProcedure:    {auditOrKept, Reports, 0},
	api.RetentionServiceReadKeptProcedure:    {kept, Reports, GivesText | Recorded},
	api.RetentionServicePurgeProcedure:       {admin, Reports, 0},

	api.SynonymServiceWriteSynonymsProcedure: {admin, Reports, 0},
	api.SynonymServiceListSynonymsProcedure:  {audit, Reports, 0},

	api.ClusterServiceStatusProcedure:       {audit, Queries, Diagnoses},
	api.ClusterServiceGetEmbeddingProcedure: {anyone, Queries, 0},
	api.TokenServiceDecodeTokenProcedure:    {anyone, Queries, 0},

	api.CredentialServiceCreateKeyProcedure:         {admin, Control, 0},
	api.CredentialServiceRevokeKeyProcedure:         {admin, Control, Restricts},
	api.CredentialServiceSetKeyScopesProcedure:      {admin, Control, Restricts},
	api.CredentialServiceListKeysProcedure:          {admin, Control, 0},
	api.CredentialServiceSetSignInProcedure:         {admin, Control, Restricts},
	api.CredentialServiceWhoAmIProcedure:            {anyone, Queries, Diagnoses},
	api.CredentialServiceCreateConsoleLinkProcedure: {anyone, Reports, Diagnoses},

	// Each of these protocols counts as one call. MCP's tools then make calls of the API.
	credential.MCPPath:  {search, Reads, NoIDToken},
	credential.SCIMPath: {permissions, Changes, 0},
}

// Of returns a procedure's row. A path that is no procedure needs admin, and is then not found.
func Of(procedure string) Call { return table[procedure] }

// Is reports whether the call has any of the traits.
func (c Call) Is(traits Traits) bool { return c.Traits&traits != 0 }

// RightTo returns what a credential needs to call a procedure.
func RightTo(procedure string) credential.Right {
	call := Of(procedure)
	return credential.Right{Procedure: procedure, Scopes: call.Scopes, NoIDToken: call.Is(NoIDToken)}
}
