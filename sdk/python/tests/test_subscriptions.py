"""A subscription that is created again."""

from keelson._subscriptions import ServedSubscriptions
from keelson.v1.worker_pb2 import Delivery


def test_replaced_subscription_is_refused_until_one_follows_a_gap() -> None:
    served = ServedSubscriptions()

    def list_results(table: str, subscription_ids: list[int], gap: str = "") -> list[bool]:
        return [served.accept_delivery(Delivery(table=table, subscription_id=i, gap=gap)) for i in subscription_ids]

    assert list_results("a", [1, 0, 3, 3, 4, 3, 5]) == [True, True, False, False, True, False, False]
    assert list_results("b", [2], "lost") + list_results("b", [6]) == [True, True]
