package voter

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"

	"github.com/lumen-archive/lumen/internal/wire"
)

// verifiedStatementCount bounds the cache that lets the answers of a round share one verification.
const verifiedStatementCount = 1024

// verifyStatement sets the fields that follow from statement.Data.
func (s *Service) verifyStatement(statement *wire.Statement) error {
	if len(statement.Data) == 0 || len(statement.Data) > MaxStatementSize {
		return fmt.Errorf("statement has %d bytes, expected 1 to %d", len(statement.Data), MaxStatementSize)
	}
	statement.ID = hashStatement(statement.Data)
	info, isKnown := decodeBuiltIn(statement.Data)
	if !isKnown {
		info, isKnown = s.verifiedStatements.Get(statement.ID)
	}
	if !isKnown {
		if s.config.Statements.Verify == nil {
			return errors.New("this node has no rules for statements")
		}
		var err error
		if info, err = s.config.Statements.Verify(statement.Data); err != nil {
			return err
		}
		s.verifiedStatements.Add(statement.ID, info)
	}
	statement.StatementInfo = info
	statement.IsRevoked = s.config.Authorizer.IsRevoked(info.Signer)
	return nil
}

func (s *Service) verifyStatements(shardIndex uint8, statements []wire.Statement) error {
	for index := range statements {
		if err := s.verifyStatement(&statements[index]); err != nil {
			return err
		}
		if actual := getPosition(statements[index].Subject).getShardIndex(); actual != shardIndex {
			return fmt.Errorf("statement is of shard %d, expected %d", actual, shardIndex)
		}
	}
	return nil
}

// checkStatementLimits bounds the work that the queries of request can cause.
func checkStatementLimits(request wire.ShardRequest) error {
	if len(request.Statements) > maxWrittenStatementCount {
		return fmt.Errorf("request has %d statements, expected at most %d", len(request.Statements), maxWrittenStatementCount)
	}
	if query := request.Name; query != nil && len(query.Cutoffs) > maxCutoffCount {
		return fmt.Errorf("query has %d cutoffs, expected at most %d", len(query.Cutoffs), maxCutoffCount)
	}
	if query := request.Log; query != nil && (len(query.Known) > 2*maxPrefixCount || query.MaxSize > maxPageSize || len(query.Filter) > MaxFilterSize) {
		return fmt.Errorf("query has %d prefixes, a page size of %d and a filter of %d bytes, expected at most %d, %d and %d",
			len(query.Known), query.MaxSize, len(query.Filter), 2*maxPrefixCount, maxPageSize, MaxFilterSize)
	}
	return nil
}

// restoreStatements follows member.restore. A file that is unreadable counts as empty.
func (s *Service) restoreStatements(storage *StorageConfig) {
	var replays sync.WaitGroup
	defer replays.Wait()
	for _, state := range s.member.shards {
		file, err := storage.FS.OpenFile(getStatementPath(storage.Path, state.index), os.O_RDONLY, 0)
		if err == nil {
			replays.Go(func() {
				defer file.Close()
				state.log.replay(file)
			})
		} else if !errors.Is(err, fs.ErrNotExist) {
			s.config.Logger.Warn("ignoring the catalog entries of a shard; other voters will supply them", "error", err)
		}
	}
}

// loadStatements reads the Data of statements, which log has located.
func (s *Service) loadStatements(shardIndex uint8, log *statementLog, statements []wire.Statement) error {
	if !slices.ContainsFunc(statements, lacksData) {
		return nil
	}
	path := getStatementPath(s.config.Storage.Path, shardIndex)
	file, err := s.config.Storage.FS.OpenFile(path, os.O_RDONLY, 0)
	if err == nil {
		err = errors.Join(readStatements(file, statements), file.Close())
	}
	if errors.Is(err, errDamagedStatement) || errors.Is(err, fs.ErrNotExist) {
		s.postEvent(func() {
			if state := s.member.shards[shardIndex]; state.log == log {
				s.config.Logger.Warn("discarding the damaged catalog entries of a shard; other voters will supply them", "path", path, "error", err)
				state.discardDamagedLog()
			}
		})
	}
	return err
}

// completeAnswer does the part of an answer that needs the disk or the catalog.
func (s *Service) completeAnswer(request wire.ShardRequest, answer *wire.ShardAnswer, log *statementLog) error {
	if answer.Name == nil && answer.Page == nil {
		return nil
	}
	answer.Log.RevocationDigest = s.config.Authorizer.GetRevocationSet().Digest()
	if answer.Name != nil && answer.Name.Entry != nil {
		located := []wire.Statement{*answer.Name.Entry}
		answer.Name.Entry = &located[0]
		if err := s.loadStatements(request.Shard, log, located); err != nil {
			return err
		}
	}
	if answer.Page == nil || len(answer.Page.Statements) == 0 {
		return nil
	}
	if err := s.loadStatements(request.Shard, log, answer.Page.Statements); err != nil {
		return err
	}
	if filter := request.Log.Filter; len(filter) > 0 && s.config.Statements.NewMatcher != nil {
		matches, err := s.config.Statements.NewMatcher(filter)
		if err != nil {
			return err
		}
		answer.Page.Statements = slices.DeleteFunc(answer.Page.Statements, func(statement wire.Statement) bool { return !matches(statement.Data) })
	}
	return nil
}

// verifyAnswer verifies the statements that the machine will use. It also gets the cutoffs that the voter knows.
func (s *Service) verifyAnswer(ctx context.Context, target peer, request wire.ShardRequest, answer *wire.ShardAnswer) error {
	if answer.Name != nil && answer.Name.Entry != nil {
		if err := s.verifyStatement(answer.Name.Entry); err != nil {
			return err
		}
	}
	if request.Log != nil && request.Log.IsCopy && answer.Page != nil {
		return s.verifyStatements(request.Shard, answer.Page.Statements)
	}
	if answer.Log == nil || answer.Log.RevocationDigest == 0 || s.config.MergeRevocations == nil {
		return nil
	}
	if answer.Log.RevocationDigest != s.config.Authorizer.GetRevocationSet().Digest() && !s.config.MergeRevocations(ctx, s.resolvePeer(target)) {
		return fmt.Errorf("voter %s did not send its revocations", target)
	}
	return nil
}
