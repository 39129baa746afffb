package sambatest

// editTrust writes to the controller's database, since samba-tool makes a trust only with a second controller.
const editTrust = `
import sys
from samba import auth, ndr, param, samdb
from samba.dcerpc import security
conf, dn, sid = sys.argv[1:]
lp = param.LoadParm()
lp.load(conf)
db = samdb.SamDB(lp=lp, session_info=auth.system_session())
if sid:
    db.add({"dn": dn, "objectClass": "trustedDomain", "flatName": "OTHER", "trustPartner": "other.test", "trustType": "2",
        "trustDirection": "2", "trustAttributes": "0", "securityIdentifier": ndr.ndr_pack(security.dom_sid(sid))})
else:
    db.delete(dn)
`

// Trust records that the domain trusts one other, which need not exist.
func (d *Domain) Trust(domainSID string) (end func()) {
	d.t.Helper()
	edit := func(sid string) {
		d.run("/usr/bin/python3", "-c", editTrust, d.Path("smb.conf"), "CN=other.test,CN=System,"+BaseDN, sid)
	}
	edit(domainSID)
	return func() { edit("") }
}
