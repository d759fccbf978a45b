# A waiting node ignored returning-disk

The independent check of the operator's tools created the file for a node that waited with its earlier volume, as its log advises. Nothing happened, because the file was read only at the start.

A node that is not registered now looks for it every 250 ms, and registers again with the declaration.

Test: `OlderCopyTest.DeclarationAdmitsACopyThatAlreadyWaits` fails without the fix.

The same check declared all 12 nodes empty without writing, and about half of the volumes then needed the file. That is not fixed: the proof that the replacements took no write
needs three members of each group whose nodes have stored no commit at all.
