# The promises, checked on 0167ef1 and after its fixes

`dev audit` and `dev chaos` both passed on 0167ef1, which had about a hundred known bugs. So the [audit](../docs/audit.md) was widened, by an author who wrote none of the fixes.
The ids are those of [the list](../docs/promise-list.md).

On 0167ef1 it finds A1, C1, C6, C8, D6, D7, G7, H1, J1 and W1 broken.
