# Two holes that no gateway can close (J15, J16)

## Added parameters under SigV2 (J15)
SigV2 signs the query's values without escaping them. A server that signs `response-content-disposition=V`, where its user chooses V as `a&response-content-type=b`, signs the same string as one that signs the two parameters.
The user can then send the two parameters. That request is, byte for byte, the one that the second server hands out on purpose, with the same key and signature. So a gateway that refuses the first also refuses the second,
which is an ordinary download link, and boto3's default.

What the gateway can do it does: the router accepts `response-*` only for reads of an object, and refuses any parameter that the operation does not have. So the added parameters select no other operation or key.
Refusing SigV2, or more than one override in it, would break programs that follow the manual.

## An anonymous response after its bucket became private (J16)
A gateway checks the ACL for the last time, and then writes the response. It can be paused between any check and the write, and so can the packet behind it, for longer than any wait of PutBucketAcl.
To exclude that, PutBucketAcl would have to wait for every gateway's answer, and so could not make a bucket private while one gateway is paused or cut off, which is when the gateway cannot learn of it either.

Such a response belongs to a request that was checked while the bucket was public, and has only data from before that check. The client cannot tell it from a response that was sent in time and delayed in the network.
