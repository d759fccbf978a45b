"""Storage quotas."""

import re
import shutil
import signal
import time
import unittest

from harness import MIB, KnownIssueTest, require_condition, wait_until


def probe_write(client):
    return client.send_request("PUT", "/bucket/probe").status


class QuotaTest(KnownIssueTest):
    def setUp(self):
        super().setUp()
        self.cluster = self.create_cluster()
        self.cluster.start_processes()
        self.client = self.cluster.add_tenant("--quota", "1MiB")

    def wait_for_refusal(self):
        require_condition(wait_until(lambda: probe_write(self.client) == 507, 30), "no refusal at the quota")

    def test_a_deleted_multipart_object_frees_its_quota(self):
        response = self.client.send_request("POST", "/bucket/key?uploads=")
        require_condition(response.status == 200, f"CreateMultipartUpload: {response}")
        upload = "uploadId=" + re.search("<UploadId>(.*)</UploadId>", response.body.decode())[1]
        self.client.put_object(f"key?partNumber=1&{upload}", bytes(MIB))
        parts = self.client.send_request("GET", f"/bucket/key?{upload}").body.decode()
        etag = re.search("<ETag>.*</ETag>", parts)[0]
        body = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber>{etag}</Part></CompleteMultipartUpload>"
        response = self.client.send_request("POST", f"/bucket/key?{upload}", body.encode())
        require_condition(b"CompleteMultipartUploadResult" in response.body, f"CompleteMultipartUpload: {response}")
        self.wait_for_refusal()
        require_condition(self.client.send_request("DELETE", "/bucket/key").status == 204, "the DELETE failed")
        time.sleep(6)
        self.assertEqual(probe_write(self.client), 200)

    def test_a_recovery_keeps_the_quotas(self):
        self.client.put_object("key", bytes(MIB))
        self.wait_for_refusal()
        for name in ("controller-0", "etcd-0"):
            self.cluster.stop_process(name, signal.SIGKILL)
        shutil.rmtree(self.cluster.get_data_directory("etcd-0"))
        for name in ("etcd-0", "controller-0"):
            self.cluster.start_process(name)
        self.cluster.run_command("recover", "--timeout", "40s")
        self.cluster.wait_until_healthy()
        time.sleep(6)
        self.assertEqual(probe_write(self.client), 507)


if __name__ == "__main__":
    unittest.main()
