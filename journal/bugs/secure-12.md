# secure-12: A renewal made a removed credential key valid again

- **Found by:** a model tester.
- **Symptom:** A credential of the removed key got 401 after the rotation, and 200 after the renewal.
- **Cause:** The manual left the old key in the authority directory, whose keys a renewal copies.
- **Fix:** The manual removes it there too, and a renewal distributes only `member.crt` and `member.key`. The command is
  unchanged.
- **Test:** None, as only the manual changed.
- **Rerun:** Its script follows the manual, and passed in one run.
- **Cost:** None known.
