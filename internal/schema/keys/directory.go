package keys

import "strings"

// DirectorySource is what SCIM's permissions are recorded as coming from.
const DirectorySource = "scim"

// OtherNames is the source of a suspension that a feed has made under another of the user's names.
const OtherNames = "other-names"

// SCIM writes these keys of the bucket Directory, and the permission store reads them to find a user's or group's names.

// DirectoryRecordKey holds a user or group as JSON, with its names in the list "names".
func DirectoryRecordKey(id string) []byte { return Directory.Key("r/" + id) }

// DirectoryLeaverKey holds the last name of a user who has been deleted.
func DirectoryLeaverKey(id string) []byte { return Directory.Key("d/" + id) }

// DirectoryHolderKey holds the id of whoever has, or last had, a name that is written "type:id".
func DirectoryHolderKey(name string) []byte { return Directory.Key("g/" + strings.ToLower(name)) }

// DirectoryFormKey holds the directory's spelling of a user's name, unless that is its PlainForm in some case.
func DirectoryFormKey(name string) []byte { return Directory.Key("u/" + PlainForm(name)) }
