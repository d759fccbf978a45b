# A class counted as a tenant (operations-16, access-13)

**Found by** the independent checks of the operator's tools and of access. `tenant apply` refused 14,000 tenants with four classes each. With many added keys it applied the file, but failed with "no connection".

## Cause
The command sent one change per tenant and one per class. The batch limit counted those changes, and the reply had a copy of the whole tenant for each, which exceeded a frame.

## Options
- Raise the limit, and return each tenant once. The request then exceeds a frame instead, since each class repeats a whole change.
- One change per tenant (chosen). The action `kDefine` carries the classes, and the leader derives their additions and removals. It does so from its current table, so a class that another command has just added no longer survives the file.

## Cost
A leader of 0.7.0 refuses the new action, and the command then says to upgrade the controllers first. A file without classes still works with it.

## Tests
`CliTest.TheClassesOfATenantFileDoNotCountAsTenants`, `KeyAndClassTest.ADefinitionReplaces*`, `test_a_tenant_file_applies_to_tenants_with_many_keys`.
