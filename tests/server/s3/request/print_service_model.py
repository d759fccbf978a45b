"""Prints service_model.txt from the installed botocore: each operation, its method, its target and its inputs.

A header field is in lower case, and a query parameter starts with "?".
"""

import botocore.session

model = botocore.session.get_session().get_service_model("s3")
print(f"# The S3 service model of botocore {botocore.__version__}, from print_service_model.py.")
for operation in map(model.operation_model, model.operation_names):
    path, _, query = operation.http["requestUri"].partition("?")
    path = path.replace("{Bucket}", "bucket").replace("{Key+}", "key")
    parameters = [name if "=" in name else f"{name}=" for name in query.split("&") if name]
    inputs = []
    for member_name, member in operation.input_shape.members.items():
        location, name = member.serialization.get("location"), member.serialization.get("name")
        is_required = member_name in operation.input_shape.required_members
        if location == "querystring" and is_required:
            parameters.append(f"{name}=1")
        elif location == "querystring":
            inputs.append(f"?{name}")
        elif location in ["header", "headers"]:
            inputs.append(name.lower())
    query = "&".join(sorted(parameters, key=lambda pair: pair.split("=")))
    print(operation.name, operation.http["method"], f"{path}?{query}", *inputs)
