# geth-16: --rpc-url leaked its key

- **Found by** a model-run tester of the clients and connectors.
- **Symptom.** A value without a scheme appeared in the sweep record.
- **Cause.** Only `url.Error` was stripped. Other errors, and response bodies, repeat the URL too.
- **Fix.** Refusals have only fixed phrases and codes, and an unusable URL is rejected at the start.
- **Tests.** `TestErrorsOmitTokenOfAnyURL`.
- **Rerun.** `clients-geth-rpc-url-leaks-key.py`: no key.
- **Cost.** Refusals no longer quote the node's message.
