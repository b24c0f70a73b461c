"""Validates the STIX 2.1 bundle on standard input, without network access.

The schemas are unchanged copies from oasis-open/cti-stix2-json-schemas at commit 9af1db41.
"""

import json
import pathlib
import sys

import jsonschema

schemas = {path.stem: json.loads(path.read_text()) for path in pathlib.Path(__file__).parent.glob("schemas/*/*.json")}


class LocalResolver(jsonschema.RefResolver):
    def resolve_remote(self, uri):
        return schemas[pathlib.PurePosixPath(uri).stem]


bundle = json.load(sys.stdin)
# The bundle's schema tries every object type, so each object is validated by its own type.
for stix_object in [*bundle.pop("objects"), bundle]:
    schema = schemas[stix_object["type"]]
    jsonschema.Draft202012Validator(schema, resolver=LocalResolver.from_schema(schema)).validate(stix_object)
