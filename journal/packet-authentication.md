# Which MAC authenticates packets

**Problem.** Every UDP packet is signed once and verified by each receiver. An order's path has four to six of
these operations, and each gateway verifies the whole trade stream (77 MB/s at 1.2M reports/s) on its order
thread.

**Measured.** Nanoseconds for one tag with a fresh nonce where the algorithm takes one: best of five loops of 500,
warm cache, AMD EPYC virtual machine with VAES and VPCLMULQDQ, Debian 12 packages, a throwaway probe.

| Algorithm and library | 100 B | 400 B | 1,400 B | 8 KiB | 32 KiB |
|---|---|---|---|---|---|
| Keyed BLAKE2b, libsodium 1.0.18 | 511 | 1,364 | 3,031 | 15,953 | 63,202 |
| SipHash-2-4, 128 bits, libsodium | 55 | 182 | 598 | 3,385 | 13,576 |
| Poly1305 with a ChaCha20 key, libsodium | 344 | 467 | 840 | 3,227 | 12,266 |
| AES-256-GMAC, libsodium | 118 | 173 | 488 | 2,363 | 9,610 |
| AES-256-GMAC, OpenSSL 3.0 EVP | 309 | 356 | 542 | 1,748 | 5,933 |
| AES-256-GMAC, intel-ipsec-mb 1.3, init/update/finalize | 53 | 64 | 118 | 459 | 1,690 |
| The same with a 16-byte nonce | 68 | 81 | 132 | 470 | 1,716 |
| **AES-256-GMAC, intel-ipsec-mb, one GCM call without plaintext** | **35** | **48** | **94** | **424** | **1,659** |
| AES-256-GCM encryption, intel-ipsec-mb | 64 | 85 | 174 | 742 | 2,834 |

**Choice.** The single GCM call. Six operations on 400 bytes take 0.3 us, against 1.0 us with libsodium and
2.1 us with OpenSSL. A test checks the tag against OpenSSL's. The price is a library that builds only for
x86-64; the tag is standard GMAC, so a port replaces `src/net/gmac.cpp` and keeps the wire format.

**Unexpected.** The library's dedicated GMAC calls are slower than its GCM call. OpenSSL is the slowest GMAC at
order sizes, with about 300 ns of fixed cost. Encryption would be affordable, but capture tools could then no
longer decode the stream.

**Nonces.** One repeated nonce breaks GMAC.

| Option | Result |
|---|---|
| Node id and a stored counter | Gateways store nothing, and an old disk would repeat values |
| Node id and the clock | Repeats after the clock steps back |
| A derived key for each process | A 128-bit process id and a counter do not fit the 48-byte trailer |
| 96-bit counter with a random start | Chosen. No state. Two processes overlap with probability about 2^-59 at 2^36 packets each |
