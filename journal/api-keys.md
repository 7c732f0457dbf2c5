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
