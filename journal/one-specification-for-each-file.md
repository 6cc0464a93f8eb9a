# One specification for each file

## Problem

Testers, all models, found 15 ways in which a [stored specification](source-specs.md) misread a later file without a word. They had three causes. The selector fell back to reading a file without flags. Stored flags were applied to files for which they were not given. And the specification was written after its rows, outside the request's fence.

`SecondDeliveryIT` imports a second file with each single difference under 17 sets of flags. Before the change, 13 of the 17 failed.

## Selection

| Option | Why not, or why |
|---|---|
| Prefer the reading without flags when there is one, as 0.6.0 did | Any omitted column or other source of known times dropped every flag |
| Refuse every file that no specification can read, except exports | It is the simplest rule. But the manual of 0.6.0 promises that a hand-written file with the default columns needs no flags, and its main recipe has no flag that would change such a file |
| **The same, but accept default columns if the file has none of the source's key and time columns, and no stored flag converts values** | Had the vendor only renamed its columns, the result would be the same. That reading is stored as a specification too, so a later time flag contradicts it |

A source whose own files have the five columns of an export cannot be told from an export. Reading both by the specification would shift an export twice, and reading both without it would drop the shift. So such a file is refused if the flags would change an export.

## Storage

| Option | Why not, or why |
|---|---|
| A catalog table by generation | It needs a new query, a migration, and a second mechanism until `cluster upgrade` |
| Compare a version's flags with its file's, to notice a second import | A reverted file that is imported again can have the same flags |
| **The same registry entry, written by `CommitImport`, with a random id of the import in each version** | Reverts and undone reverts still need no code, and 0.6.0 reads the entry |

A version of the entry alone does not stop a paused request, which reads the newest version when it resumes. Making the entry a fence target of each commit was tried on paper: concurrent first imports would then fail each other with `TIMEOUT`. So only an import that changes a named specification claims that name under its fence.

## Feeds

Unreleased code let a feed without flags look for a matching specification. It was removed, because a feed has no file to confirm such a guess with.

## What is left

- A specification of 0.6.0 has no layout, and [trusts its next file](bugs/bug-upgraded-specification-trusts-next-header.md). Until then, a comma-delimited file under `--decimal-comma --thousands-separator .` needs a quoted decimal comma as evidence.
