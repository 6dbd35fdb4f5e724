# F83: Forwarded repair copies ignored --repair-rate

- **Found by:** an independent tester (a model), on storage.
- **Cause:** Forwarders sent them as uploads.
- **Fix:** Repairs are not forwarded.
- **Cost:** One holder sends every copy.
- **Test:** TestOnlyTheRepairingHolderSendsCopies.
