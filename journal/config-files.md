# Config, genesis and CSV files

## Genesis is binary

Every node needs all accounts and logins at each start, and a restart counts toward recovery time. They are
therefore fixed-size records under one checksum, not TOML. One run each, on a machine that was also compiling:

| Accounts | Load | Fingerprint |
|---|---|---|
| 40,000 | 14 ms | 7 ms |
| 400,000 | 119 ms | 58 ms |

The fingerprint was planned to cover only the instrument map, engine count and generation. It covers the
whole genesis, because nodes that start from different balances are as wrong as nodes that route differently.

## One CSV reader

Accounts, instruments, credentials and traces share a streaming reader on libcsv. It read 5 million trace
rows, parsing five numbers in each, in 2.1 s. That is 2.4 million rows a second, less than the opening rate,
so a trace has to be parsed before its replay starts.

A number is read under both decimal conventions and refused if the readings differ. Inferring the
convention from other rows would accept more files, but a wrong guess changes a balance a thousandfold.

Running 123 spreadsheet-style variants of two sample files found one silent misread: a `Total` row became
an instrument. It is now refused. So is a header such as `max_order_qty`, which would otherwise be ignored
as an extra column and leave the limit off.

## Variants of the sample files

189 variants of an account, an instrument and a trace file (delimiters, encodings, title rows, number formats, damaged
cells) gave no misread and no crash: 103 loaded equal, 2 differed as intended, and 84 were refused with the cause.
Exponents and `1,500` stay refused, because a spreadsheet may have rounded the first and the second has two readings.
