# Two failures of a client were answered as server errors

## How it showed
In the independent check of 0.5.0's guards, a PUT with `x-tierq-modeled-size` outside `test_mode` got `500 InternalError`.
A request whose client had closed its connection was answered, logged and counted in the same way.

## Cause
`describe_error` has no S3 error for the codes of these two, `kInvalidArgument` and `kCancelled`.

## Fix
The gateway refuses a scaled object with `kPermissionDenied`, as the native protocol does, which is `AccessDenied`.
`kCancelled` is `RequestTimeout`, which the SDKs retry. `kInvalidArgument` stays 500: its other sources are mistakes of the
gateway itself, which a 400 would blame on the client.

## Test
Both cases of `ClientErrorTest` fail without the fix.
