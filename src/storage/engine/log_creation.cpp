#include "storage/engine/log_creation.h"

#include <string>
#include <utility>

namespace tierq {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

// Stands for a file whose creation failed with `error`. It is empty, so only an append fails.
class UncreatedFile final : public rocksdb::FSWritableFile {
 public:
  explicit UncreatedFile(IOStatus error) : error_(std::move(error)) {}

  using FSWritableFile::Append;
  IOStatus Append(const rocksdb::Slice& /*data*/, const IOOptions& /*options*/, IODebugContext* /*context*/) override {
    return error_;
  }
  IOStatus Flush(const IOOptions& /*options*/, IODebugContext* /*context*/) override { return IOStatus::OK(); }
  IOStatus Sync(const IOOptions& /*options*/, IODebugContext* /*context*/) override { return IOStatus::OK(); }
  IOStatus Close(const IOOptions& /*options*/, IODebugContext* /*context*/) override { return IOStatus::OK(); }

 private:
  IOStatus error_;
};

}  // namespace

class LogCreationGuard::FileSystem final : public rocksdb::FileSystemWrapper {
 public:
  using FileSystemWrapper::FileSystemWrapper;

  [[nodiscard]] const char* Name() const override { return "TierqLogCreationGuard"; }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* result, IODebugContext* context) override {
    IOStatus status = target()->NewWritableFile(path, options, result, context);
    if (status.ok() || !path.ends_with(".log") || !is_deferring_) return status;
    *result = std::make_unique<UncreatedFile>(std::move(status));
    return IOStatus::OK();
  }

  void defer_errors() { is_deferring_ = true; }

 private:
  bool is_deferring_ = false;
};

LogCreationGuard::LogCreationGuard(const std::shared_ptr<rocksdb::FileSystem>& target)
    : file_system_(std::make_shared<FileSystem>(target)), environment_(rocksdb::NewCompositeEnv(file_system_)) {}

void LogCreationGuard::defer_errors() { file_system_->defer_errors(); }

}  // namespace tierq
