# Limits on input files

## Problem

A 60 MB TOML file aborted `node` under a 2 GB address-space limit, although it was within the 64 MiB file limit.

## Options

The worst input found is lines of 70 dotted keys, where each two bytes allocate a tree node of 1,072 bytes.

| Option | Result |
|---|---|
| A limit of 4 MiB, which the largest valid roster of 3 MB needs | Still aborts, at 1,925 MB |
| A limit of 1 MiB | 570 MB, and refuses a valid roster |
| **4 MiB and 250,000 tokens, counted with the parser's own lexer** | Exits with 2 under a 1 GB limit |

The first guess was that a size limit would do. JSON files are parsed into typed structs, so their size limit does.
