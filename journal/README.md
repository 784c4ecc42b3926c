# Journal

Entries describe the code as it was when they were written. [The manual](../docs/README.md) describes it as it is.
The testers, reviewers and second readers that entries mention are models.

- [decisions/](decisions) has a file for each key decision: the problem, the options with their numbers, what failed, and why one won.
  A `.patch` file named after an entry holds an option that was built, measured and not kept.
- [bugs/](bugs) has a file for each bug: how it showed, its cause and its test. The open ones are the [known issues](../README.md#known-issues).

To list the titles:

```sh
grep -m1 '^# ' journal/decisions/*.md
```
