# A public bucket accepted the private ACL while its class was missing (tools-6)

**Found by** the independent check of the operator's tools. [2094](2094-acls-that-published-too-much.md) skipped the check for a tenant without the class `anonymous`. But a bucket stays public when that class is removed, and the object was readable once it returned.

The shortcut is deleted. Uploads with that ACL now look up the bucket's access, once in 250 ms on each gateway thread, and so depend on the groups of those keys.

**Test.** `BrowserTest.AnObjectRefusesThePrivateAclWhile*` fails without the fix.
