# A form of 19 KB held 8 MiB (access-4)

**Found by** the independent check of access control. 150 waiting forms took 1,220 MiB of a gateway.

## Cause
The gateway replaced each `${filename}` in the key before it checked anything. 850 of them and a name of 9,400 bytes fit into the 20 KiB of fields.

## Fix
The expansions count against those 20 KiB before they are made. A limit on the key alone would not have lasted, because the variable applies to every field, as review-4 showed (2093).

## Test
`BrowserTest.TheFileNameReplacesItsVariableInEveryFieldWithinTheSizeLimit`.
