# Encoding results

`intraday` publishes 79 MB, and each byte is hashed five times: for its window, for its blob, and on
three stores. The first writer (b80069a) copied the values into an array for each window and again into
the blob. It also stored the whole key list whenever one key changed, which listings do in most daily
windows, and a key is as large as a value.

209c831 copies once, hashes in the blob, and stores a key list as byte ranges of an earlier one.

| Case | Before | After |
|---|---|---|
| `intraday`, CPU ms for encoding and hashing, median of 13 on a loaded machine | 107 | 83 |
| One column, 1,000 keys of which 0.2% are absent in a window: blob size over value bytes | about 1.9 (calculated) | below 1.1 |

SHA-256 alone took 6.2 to 7.9 ns a value here, or 60 to 76 ms for `intraday`, so encoding is within 1.4x
of that bound.

A key dictionary with a bitmap for each window was rejected without being built: a live blob holds one
window, and would carry the keys that have no row. Ranges refer to the last whole list, not to the
previous window, so a reader decodes any window by itself.
