# Refusing guessable API keys

## Problem

Any line of two words was a key and a tenant. So `// production` and `Production keys` made `//` and
`Production` valid keys, without a warning.

## Options

| Option | Why not |
|---|---|
| More comment markers | A title, a column header or swapped columns have none. |
| Only keys from `tandem keygen`, with a checksum | Every customer's existing key would stop working. |
| A minimum length alone | `====================`, `YOUR_API_KEY_HERE` and a timestamp are long. |
| Require digits and letters | `Production-API-keys-2027` has both, and a passphrase has no digit. |
| zxcvbn | Every member would carry its dictionaries for one check. Not measured. |
| 16 characters, no runs or repetitions, and 48 estimated bits | Chosen. |

## What failed

- Counting every pronounceable run of letters as one word of 14 bits refused 3 of 2,000 random base32 keys.
  A long run now counts 2 bits for each letter.
- With 8 unpredicted characters required, `deadbeef` three times passed. It is 10 now.

A digest hides its key, so that key is checked when a client presents it. The estimate only detects text that
was never meant as a secret. Four common words pass it, whether or not they were drawn at random.

## Short keys with symbols

The tests had only long keys in hexadecimal and base64. Of random 16-character keys with symbols, as password
managers make them, 45% were refused: a symbol counted no bits, and any quote was an error. Now a symbol counts
5 bits, letter pairs that words lack mark a run as random, and quotes or a separator are an error only around
text that is long enough to be a key. `TestShortestRandomKeysLoad` allows one refusal in a thousand for each of
five alphabets. A line that starts with `#` stays a comment, because that is how a key is revoked.

## One invalid line

A reload was all or nothing, so a typo anywhere kept a removed key valid. Refusing all keys would turn the typo
into an outage. A reload now applies the valid lines. While one is invalid, a tenant keeps any quota that has
vanished, since that line may have held it. Only an unreadable file keeps the previous keys.

## Without keys

A gateway without keys checked `Origin`, which a page does not send when it reads from its own origin after DNS
rebinding. Allowing only loopback in `Host` would break nginx, which sends its upstream's name, and containers
that use `host.docker.internal`. So the gateway refuses only names that a web site could register.
