# The holder of a SigV2 URL could remove a parameter (J15)

**Found by** reading, while checking the proof in [2097](2097-two-holes-that-no-gateway-can-close.md). That proof covers the split of one signed value into two parameters. The reverse needs no chosen value:
`response-cache-control=private&response-content-disposition=attachment`, sent as one escaped value, has the same string to sign. An HTML object was then served inline instead of as an attachment.

## Fix
A signed value must not contain `&` and the name of a signed parameter that could follow it. Refusing every `&` was not built, because file names have it.

**Cost.** A URL whose value really contains such text needs SigV4. It is also the URL that its holder could split.

**Test.** `RequestGuardTest.TheHolderOfAUrlCannotRemove*` fails without the fix. The split stays open: see [2517](2517-four-attempts-that-failed.md).
